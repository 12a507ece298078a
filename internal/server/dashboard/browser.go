package dashboard

import (
	"context"
	"fmt"
	"html"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// OpenBrowser opens the proxy's address in the desktop's browser, and returns when ctx ends. Other users can read
// a command line, so the browser gets the token from a private file that redirects to it.
func (p *Proxy) OpenBrowser(ctx context.Context) error {
	directory, err := os.MkdirTemp("", "lumen-ui-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "dashboard.html")
	redirect := fmt.Sprintf(`<!doctype html><meta http-equiv="refresh" content="0;url=%s">`, html.EscapeString(p.URL))
	if err := os.WriteFile(path, []byte(redirect), 0o600); err != nil {
		return err
	}
	opener := exec.Command("xdg-open", path)
	opener.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // Ctrl-C must not end the browser
	result := make(chan error, 1)
	go func() { result <- opener.Run() }()
	select {
	case err := <-result:
		if err != nil {
			return fmt.Errorf("xdg-open: %w", err)
		}
		<-ctx.Done()
	case <-ctx.Done():
	}
	return nil
}
