package client

import (
	"encoding/binary"
	"errors"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// inotify has no event for fsync, so the open that precedes it is checked. The script repair/94 cuts the power.
func TestReplaceFileOpensTheDirectoryAfterTheRename(t *testing.T) {
	directory, events := t.TempDir(), make([]byte, 4096)
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(descriptor)
	_, err = unix.InotifyAddWatch(descriptor, directory, unix.IN_OPEN|unix.IN_MOVED_TO)
	err = errors.Join(err, replaceFile(filepath.Join(directory, "operator.yaml"), nil))
	byteCount, readErr := unix.Read(descriptor, events)
	if err := errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	var last unix.InotifyEvent // An event of the directory itself has no name.
	if _, err := binary.Decode(events[byteCount-unix.SizeofInotifyEvent:], binary.NativeEndian, &last); err != nil || last.Mask != unix.IN_OPEN|unix.IN_ISDIR {
		t.Errorf("last event = %+v, error = %v; expected an open of the directory", last, err)
	}
}
