package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/consensus"
)

// formerMembersFile lists, in the format of MembersFile, the nodes that lumen recover has replaced.
const formerMembersFile = "former-members.json"

// ReadFormerMembers returns none unless lumen recover has written the directory.
func (d *Directory) ReadFormerMembers() ([]client.Member, error) {
	former, err := d.readMembersFile(formerMembersFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return former.Members, err
}

// formatSupersededName has the node's ID, so that it bars no new node whose files are copied over the directory.
func (d *Directory) formatSupersededName() string {
	return fmt.Sprint("superseded-", d.Config.Identity.ID)
}

// MarkSuperseded makes CheckNotSuperseded fail from now on.
func (d *Directory) MarkSuperseded() error { return d.replaceFile(d.formatSupersededName()) }

// CheckNotSuperseded keeps a ledger node from starting again once it has met a later epoch.
func (d *Directory) CheckNotSuperseded() error {
	path := filepath.Join(d.Path, d.formatSupersededName())
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%w, as %s records; disable this node", consensus.ErrSuperseded, path)
	}
	return nil
}
