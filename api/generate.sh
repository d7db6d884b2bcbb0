#!/bin/sh
# Regenerates the Go code of the .proto files in api and internal. It needs only Go.
set -eu
cd "$(dirname "$0")/.."
go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate --path api --path internal \
  --exclude-path internal/api/lockpb/imports --template '{
  "version": "v2",
  "plugins": [
    {
      "local": ["go", "run", "google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12"],
      "out": ".",
      "opt": "paths=source_relative"
    },
    {
      "local": ["go", "run", "google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2"],
      "out": ".",
      "opt": "paths=source_relative"
    }
  ]
}'
