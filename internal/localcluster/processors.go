package localcluster

import (
	"fmt"
	"os"
	"runtime"
)

// minProcessorCount leaves a member a processor while its log and its storage are in system calls.
const minProcessorCount = 4

// DivideProcessors returns the Config.Environment that gives each of memberCount members an equal share of the
// machine's processors, as containers would. It returns nil if the members inherit GOMAXPROCS.
func DivideProcessors(memberCount int) []string {
	if os.Getenv("GOMAXPROCS") != "" {
		return nil
	}
	totalCount := runtime.GOMAXPROCS(0)
	shareCount := (totalCount-1)/max(memberCount, 1) + 1
	return []string{fmt.Sprintf("GOMAXPROCS=%d", min(max(shareCount, minProcessorCount), totalCount))}
}
