package api

// handlerStackBytes is about what decoding and encoding a write need beyond gRPC's own stack frames.
const handlerStackBytes = 4 << 10

// growStack makes the runtime enlarge a new handler's stack now. That costs time for each frame on the stack, and would
// otherwise happen in the recursion of the protobuf decoder. See journal/processor-limit.md.
//
//go:noinline
func growStack() {
	var frame [handlerStackBytes]byte
	retainFrame(&frame)
}

// retainFrame keeps the compiler from removing its argument.
//
//go:noinline
func retainFrame(*[handlerStackBytes]byte) {}
