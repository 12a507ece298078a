// Package diskformat tells data of another build from damaged data. Lumen repairs or replaces the
// latter, and leaves the former unchanged.
package diskformat

import (
	"errors"
	"fmt"
)

// LatestEntryVersion is the newest version of the ledger's entries that this build reads.
const LatestEntryVersion = 4

// ErrVersion means that a build with another format wrote the data.
var ErrVersion = errors.New("run the build that wrote it")

// CheckVersion returns ErrVersion unless actual is at most newest: a build reads every earlier version.
// No build writes version 0, so that is damage: an emptied file decodes to it.
func CheckVersion[Version int | uint8 | uint32](actual, newest Version) error {
	switch {
	case actual <= 0:
		return errors.New("the format version is missing")
	case actual > newest:
		return fmt.Errorf("format version is %d, and this build reads up to version %d; %w", actual, newest, ErrVersion)
	}
	return nil
}

// SelectVersionError returns the first of errs that is ErrVersion, or nil.
func SelectVersionError(errs ...error) error {
	for _, err := range errs {
		if errors.Is(err, ErrVersion) {
			return err
		}
	}
	return nil
}
