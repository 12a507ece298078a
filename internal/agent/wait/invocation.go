package wait

import (
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

const hostRoot = "/proc/1/root"

func getInvocationPath(directory string, request Request) string {
	return filepath.Join(directory, "invocations", formatCallerKey(request))
}

// IsInvocationReleased reports whether MarkInvocationReleased was last called for this start of a caller.
func IsInvocationReleased(directory string, request Request, invocation string) bool {
	marked, err := os.Readlink(getInvocationPath(directory, request))
	return err == nil && marked == invocation
}

// IsInvocationInterrupted reports whether the earlier calls of this start have ended without a release. It tries
// to write a marker, because the lack of one proves nothing on a full or read-only file system.
func IsInvocationInterrupted(directory string, request Request, invocation string) bool {
	return !IsInvocationReleased(directory, request, invocation) && MarkInvocationReleased(directory, request, invocation+":interrupted") == nil
}

// MarkInvocationReleased spares later calls of the same start a second wait.
func MarkInvocationReleased(directory string, request Request, invocation string) error {
	path := getInvocationPath(directory, request)
	if os.Mkdir(directory, 0o755) == nil {
		_ = os.Chmod(directory, 0o755) // the unit's UMask= would exclude other callers
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return renameio.Symlink(invocation, path)
}

// FindHostDirectory returns DefaultDirectory, or for a privileged command of a unit with a private /run, its path through process 1.
func FindHostDirectory() string {
	parent := filepath.Dir(DefaultDirectory)
	own, ownErr := os.Stat(parent)
	host, hostErr := os.Stat(hostRoot + parent)
	if hostErr != nil || ownErr == nil && os.SameFile(own, host) {
		return DefaultDirectory
	}
	return hostRoot + DefaultDirectory
}
