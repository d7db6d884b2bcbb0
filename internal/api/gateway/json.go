package gateway

import (
	"bufio"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// maxJSONPartBytes is the size of the largest encoded message or field that a stream of the gateway holds in memory.
const maxJSONPartBytes = mvcc.UnaccountedBytes

var gatewayJSONOptions = protojson.MarshalOptions{UseProtoNames: true}

// readMessage decodes the next sizeBytes of input into message.
func readMessage(input io.Reader, sizeBytes int, message proto.Message) error {
	encoded := make([]byte, sizeBytes)
	_, err := io.ReadFull(input, encoded)
	if err != nil {
		return err
	}
	return proto.Unmarshal(encoded, message)
}

// jsonConverter writes a protobuf message of any size as JSON while it reads it. output keeps its first error.
type jsonConverter struct {
	input  *bufio.Reader
	output *bufio.Writer
	// offset is the number of bytes that were taken from input.
	offset int
	// object is scratch space for the JSON of a small message.
	object []byte
}

// writeJSONResult writes the next sizeBytes of input, which have the type of the empty message, as a line of a stream
// without its terminator. After an error, the output is no complete JSON value.
func writeJSONResult(output io.Writer, input io.Reader, sizeBytes int, message proto.Message) error {
	c := &jsonConverter{
		input:  bufio.NewReader(io.LimitReader(input, int64(sizeBytes))),
		output: bufio.NewWriterSize(output, maxJSONPartBytes),
	}
	c.writeText(`{"result":`)
	err := c.convertMessage(message.ProtoReflect(), sizeBytes)
	if err != nil {
		return err
	}
	c.writeText("}")
	return c.output.Flush()
}

func (c *jsonConverter) Read(buffer []byte) (int, error) {
	byteCount, err := c.input.Read(buffer)
	c.offset += byteCount
	return byteCount, err
}

func (c *jsonConverter) ReadByte() (byte, error) {
	c.offset++
	return c.input.ReadByte()
}

func (c *jsonConverter) writeText(text string) { _, _ = c.output.WriteString(text) } // The next Write reports the error.

// convertMessage writes list elements and large fields as they arrive, and then the others, which it collects in
// message. The elements of a list must be adjacent.
func (c *jsonConverter) convertMessage(message protoreflect.Message, sizeBytes int) error {
	var previous protoreflect.FieldDescriptor
	var collected []byte
	separator, terminator := "", ""
	c.writeText("{")
	for endOffset := c.offset + sizeBytes; c.offset < endOffset; {
		tag, value, err := c.readFieldStart()
		if err != nil {
			return err
		}
		number, wireType := protowire.DecodeTag(tag)
		field := message.Descriptor().Fields().ByNumber(number)
		switch {
		case wireType == protowire.VarintType:
			collected = protowire.AppendVarint(protowire.AppendVarint(collected, tag), value)
		case wireType != protowire.BytesType || value > uint64(max(0, endOffset-c.offset)):
			err = fmt.Errorf("field %d of %s has wire type %d and length %d, expected a varint or at most %d bytes",
				number, message.Descriptor().Name(), wireType, value, endOffset-c.offset)
		case field == nil:
			_, err = io.CopyN(io.Discard, c, int64(value))
		case field.Message() == nil && field.Kind() != protoreflect.BytesKind, !field.IsList() &&
			value <= maxJSONPartBytes:
			content := make([]byte, value)
			_, err = io.ReadFull(c, content)
			collected = protowire.AppendBytes(protowire.AppendVarint(collected, tag), content)
		case field == previous:
			c.writeText(",")
			err = c.convertField(message, field, int(value))
		default:
			c.writeText(terminator + separator + `"` + field.TextName() + `":`)
			previous, separator, terminator = field, ",", ""
			if field.IsList() {
				c.writeText("[")
				terminator = "]"
			}
			err = c.convertField(message, field, int(value))
		}
		if err != nil {
			return err
		}
	}
	c.writeText(terminator)
	return c.finishMessage(message.Interface(), collected, separator)
}

// readFieldStart returns a tag and the varint after it, which is the field's value or length.
func (c *jsonConverter) readFieldStart() (tag, value uint64, err error) {
	tag, err = binary.ReadUvarint(c)
	if err == nil {
		value, err = binary.ReadUvarint(c)
	}
	return tag, value, err
}

// convertField writes one value of field, which holds bytes or messages.
func (c *jsonConverter) convertField(
	parent protoreflect.Message, field protoreflect.FieldDescriptor, sizeBytes int,
) error {
	if field.Message() == nil {
		c.writeText(`"`)
		defer c.writeText(`"`)
		encoder := base64.NewEncoder(base64.StdEncoding, c.output)
		defer encoder.Close()
		_, err := io.CopyN(encoder, c, int64(sizeBytes))
		return err
	}
	value := parent.NewField(field)
	if field.IsList() {
		value = value.List().NewElement()
	}
	if sizeBytes > maxJSONPartBytes {
		return c.convertMessage(value.Message(), sizeBytes)
	}
	err := readMessage(c, sizeBytes, value.Message().Interface())
	if err == nil {
		c.object = appendJSONObject(c.object[:0], value.Message())
		_, err = c.output.Write(c.object)
	}
	return err
}

// finishMessage writes the fields that are encoded in collected, after separator, and ends the JSON object.
func (c *jsonConverter) finishMessage(message proto.Message, collected []byte, separator string) error {
	err := proto.Unmarshal(collected, message)
	if err != nil {
		return err
	}
	object := appendJSONObject(c.object[:0], message.ProtoReflect())
	if len(object) > len("{}") {
		c.writeText(separator)
	}
	_, err = c.output.Write(object[1:])
	return err
}
