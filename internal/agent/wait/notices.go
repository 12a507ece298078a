package wait

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/base/clock"
)

const (
	// The subdirectory noticeDirectoryName holds the latest notice of each caller until an agent has taken it. The
	// name of a file is the time of the notice, a dot and formatCallerKey.
	noticeDirectoryName = "notices"
	noticeDirectoryMode = 0o770
)

func formatCallerKey(request Request) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(request.Service+"\n"+request.ID)))
}

// SendNotice tells the present agent or the next one of a request, and waits for neither.
func SendNotice(directory string, request Request) error {
	request.IsStored = storeNotice(filepath.Join(directory, noticeDirectoryName), request) == nil
	connection, err := sendRequest(directory, request)
	if err == nil {
		err = connection.Close()
	}
	if request.IsStored {
		return nil
	}
	return err
}

func storeNotice(directory string, request Request) error {
	key := formatCallerKey(request)
	earlierEntries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	content, _ := json.Marshal(request) // plain data
	path := filepath.Join(directory, fmt.Sprintf("%020d.%s", clock.Now(), key))
	if err := renameio.WriteFile(path, content, 0o644, renameio.WithTempDir(directory), renameio.IgnoreUmask()); err != nil {
		return err
	}
	for _, entry := range earlierEntries {
		if filepath.Ext(entry.Name()) == "."+key {
			_ = os.Remove(filepath.Join(directory, entry.Name())) // the agent may have taken it
		}
	}
	return nil
}

// readNotices returns the valid notices, oldest first. A name with a leading dot is that of an unfinished file.
func readNotices(directory string) (calls []*Call) {
	entries, _ := os.ReadDir(directory) // without the directory, callers send their notices
	for _, entry := range slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return entry.Name()[0] == '.' }) {
		call := &Call{noticePath: filepath.Join(directory, entry.Name())}
		file, err := os.OpenFile(call.noticePath, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
		if err != nil {
			continue
		}
		if entry.Type().IsRegular() && decodeRequest(file, &call.Request) && (call.HasExited || call.HasPassed) {
			calls = append(calls, call)
		}
		file.Close()
	}
	return calls
}

func decodeRequest(reader io.Reader, request *Request) bool {
	return json.NewDecoder(io.LimitReader(reader, maxRequestSize)).Decode(request) == nil && request.Validate() == nil
}
