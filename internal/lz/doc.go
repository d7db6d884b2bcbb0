// Package lz is an LZ77 format for data that is compressed once and decompressed hundreds of times.
//
// General-purpose formats have tokens of variable size, and their decoders spend most of their time on mispredicted
// branches. Here every token is one 32-bit word, and the decoder copies a fixed number of bytes for almost all of
// them. docs/formats/watch-batches.md gives the layout. The functions are safe for concurrent use.
package lz
