//go:build !linux

package node

import "github.com/voskar-cloud/revstore/internal/membudget"

func adviseHugePages(membudget.Budget) {}
