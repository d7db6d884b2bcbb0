package dataset

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

// The constants below are calibrated against the Kubernetes trace by TestValuesCompressNoBetterThanTrace;
// journal/value-encoding.md has the figures.
const (
	fieldCount    = 24
	minFieldBytes = 64 // With fieldByteSpan: values of 1.5 to 2.5 KiB.
	fieldByteSpan = 42
	corpusBytes   = 24 << 10
	// extraChangedBytes lengthens the token that every update changes, which sets the median delta.
	extraChangedBytes = 4
	maxValueBytes     = fieldCount*(minFieldBytes+fieldByteSpan+8) + trailerBytes
)

// fieldPeriods[i] is the number of versions after which field i changes; 0 means never. Most updates
// change one short token, like a status condition, and a few rewrite several fields.
var fieldPeriods = [fieldCount]uint64{1: 1, 3: 3, 9: 6, 10: 6, 11: 6, 12: 6, 13: 6, 14: 6, 15: 6, 16: 6, 17: 6, 18: 6, 19: 6, 20: 6, 21: 12, 22: 12, 23: 12}

// getCorpus returns text with the structure of managedFields, from which all objects take fragments.
var getCorpus = sync.OnceValue(func() []byte {
	words := strings.Fields(`metadata labels annotations ownerReferences spec status containers image
		imagePullPolicy name ports containerPort protocol resources limits requests cpu memory env value
		valueFrom volumeMounts mountPath conditions lastTransitionTime type reason replicas selector
		affinity tolerations nodeName dnsPolicy restartPolicy schedulerName securityContext runAsUser
		livenessProbe readinessProbe httpGet path scheme periodSeconds failureThreshold timeoutSeconds
		configMapKeyRef secretName defaultMode emptyDir projected hostIP podIPs phase startTime qosClass
		observedGeneration strategy rollingUpdate maxSurge template matchLabels finalizers controller`)
	random := rand.New(rand.NewPCG(1, 1))
	var corpus []byte
	for len(corpus) < corpusBytes+maxValueBytes {
		corpus = append(append(corpus, `"f:`...), words[random.IntN(len(words))]...)
		corpus = append(corpus, []string{`":{},`, `":{},`, `":{".":{},`, `":{}}},`}[random.IntN(4)]...)
	}
	return corpus
})

// appendToken appends byteCount letters that carry 4 random bits each, like a hexadecimal id.
func appendToken(buffer []byte, seed uint64, byteCount int) []byte {
	end := len(buffer) + byteCount
	for offset := uint64(0); len(buffer) < end; offset++ {
		buffer = binary.LittleEndian.AppendUint64(buffer, MixHash(seed, offset)&0x0f0f0f0f0f0f0f0f+0x6161616161616161)
	}
	return buffer[:end]
}

func getFieldBytes(index uint64) int { return minFieldBytes + int(MixHash(index, 0)%fieldByteSpan) }

// AppendBody appends one version of an object, without its trailer. Each field is a text
// fragment and a token. The objects of an application share the constant fields, except for a few ids.
func (k Keyspace) AppendBody(body []byte, index uint64, version int64) []byte {
	return k.appendFields(body, index, version, math.MaxInt)
}

// AppendBodyOfSize is AppendBody for a value of valueBytes with its trailer. A large value consists of several
// bodies, so its changed bytes grow with its size.
func (k Keyspace) AppendBodyOfSize(body []byte, index uint64, version int64, valueBytes int) []byte {
	end := len(body) + valueBytes - trailerBytes
	for ; len(body) < end; index += uint64(k.ResourceCount) << 40 {
		body = k.appendFields(body, index, version, end)
	}
	return body[:end]
}

// appendFields omits the fields that would start at or after offset end.
func (k Keyspace) appendFields(body []byte, index uint64, version int64, end int) []byte {
	corpus, application, fieldBytes := getCorpus(), k.getApplication(index), getFieldBytes(index)
	body = slices.Grow(body, maxValueBytes)
	for field, period := range fieldPeriods {
		if len(body) >= end {
			break
		}
		textSeed, tokenSeed := MixHash(application, uint64(field)), MixHash(^index, uint64(field))
		if period == 0 && field%4 != 0 {
			tokenSeed = textSeed
		}
		if period > 0 {
			epoch := (uint64(version) + MixHash(index, 1)>>1) / period
			tokenSeed = MixHash(tokenSeed, epoch)
			if period > 1 {
				textSeed = MixHash(textSeed, epoch)
			}
		}
		const meanTokenBytes = 14
		body = append(body, corpus[textSeed%corpusBytes:][:fieldBytes-meanTokenBytes]...)
		// Token lengths vary, so that an update also shifts the bytes after it.
		tokenBytes := meanTokenBytes - 4 + int(tokenSeed>>32%9)
		if period == 1 {
			tokenBytes += extraChangedBytes
		}
		body = appendToken(body, tokenSeed, tokenBytes)
	}
	return body
}

// AppendEncryptedBody is AppendBody for encryption at rest: every byte is random in every version.
func AppendEncryptedBody(body []byte, index uint64, version int64) []byte {
	return AppendEncryptedBodyOfSize(body, index, version, fieldCount*getFieldBytes(index)+trailerBytes)
}

// AppendEncryptedBodyOfSize is AppendEncryptedBody for a value of valueBytes with its trailer.
func AppendEncryptedBodyOfSize(body []byte, index uint64, version int64, valueBytes int) []byte {
	seed, end := MixHash(index, uint64(version)), len(body)+valueBytes-trailerBytes
	body = append(slices.Grow(body, valueBytes), "k8s:enc:aesgcm:v1:key-1:"...)
	for len(body) < end {
		body = binary.LittleEndian.AppendUint64(body, MixHash(seed, uint64(end-len(body))))
	}
	return body[:end]
}
