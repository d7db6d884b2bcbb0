package pebblestore_test

import (
	"testing"

	"github.com/voskar-cloud/revstore/internal/storage/pebblestore"
	"github.com/voskar-cloud/revstore/internal/storage/storagetest"
)

func TestEngine(t *testing.T) { storagetest.Run(t, storagetest.Config{Open: pebblestore.Open}) }

func BenchmarkShapes(b *testing.B) { storagetest.RunBenchmarks(b, pebblestore.Open) }
