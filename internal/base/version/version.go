// Package version identifies the build.
package version

import (
	"runtime/debug"
	"strings"
)

// release is set by the linker flags of deploy/build.sh.
var release string

// Get returns the release, or else the version that the go command has derived from the repository.
func Get() string {
	if release != "" {
		return release
	}
	if info, found := debug.ReadBuildInfo(); found && strings.HasPrefix(info.Main.Version, "v") {
		return info.Main.Version[1:]
	}
	return "development"
}
