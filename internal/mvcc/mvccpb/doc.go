// Package mvccpb holds the generated messages of the state machine's stored formats. api/generate.sh regenerates them.
package mvccpb
