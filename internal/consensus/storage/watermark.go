package storage

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// watermarkName is a checksummed file with the Pebble sequence number of a batch that was synced. Pebble takes
// damage at the end of its write-ahead log for a torn write, so only a record outside that log can reveal it.
// The file is never synced: a power cut may leave it old or unreadable, and never ahead of the log.
const watermarkName = "watermark"

// checkWatermark fails if the log has lost a synced batch, and otherwise opens the file for writing.
func (d *Disk) checkWatermark() (err error) {
	path := d.getPath(watermarkName)
	if err = d.checkSyncedBatches(d.fileSystem, path); err == nil {
		d.watermark, err = d.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	return err
}

// checkSyncedBatches fails if the log ends before the watermark in path.
func (l *pebbleLog) checkSyncedBatches(fileSystem vfs.FS, path string) error {
	body, err := ReadChecksummedFile(fileSystem, path)
	if err != nil && !IsDamage(err) {
		return err
	}
	watermark, _ := strconv.ParseUint(string(body), 10, 64) // 0 without a readable file
	sequenceNumber, err := l.probeSequenceNumber()
	if err != nil {
		return err
	}
	if sequenceNumber <= watermark {
		return fmt.Errorf("the write-ahead log in %s has lost synced writes: it ends before sequence number %d, but %s records %d",
			l.path, sequenceNumber, path, watermark)
	}
	return nil
}

// Save implements Store.
func (d *Disk) Save(update Update) error {
	sequenceNumber, err := d.commitUpdate(update)
	if err != nil || !update.Sync || sequenceNumber == 0 || d.watermark == nil {
		return err
	}
	body := fmt.Appendf(nil, "%020d", sequenceNumber)
	if _, err := d.watermark.WriteAt(append(encodeFileHeader(body), body...), 0); err != nil {
		return fmt.Errorf("write %s: %w", d.getPath(watermarkName), err)
	}
	return nil
}

// Close releases the store and its lock.
func (d *Disk) Close() error { return errors.Join(d.close(), d.watermark.Close(), d.lock.Close()) }
