// Package accesspb holds the generated messages of the stored users and roles. api/generate.sh regenerates them.
package accesspb
