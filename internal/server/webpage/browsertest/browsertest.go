// Package browsertest drives headless Chromium in tests.
package browsertest

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"lumen.example/lumen.git/internal/testsupport"
)

// timeout bounds each wait. It leaves room for a heavily loaded host.
const timeout = 3 * time.Minute

// Markup would create an element, or run a script, if a page parsed it.
const Markup = `</script></pre><img id=injected src=x onerror="window.injected=1"><b>&amp;</b>`

// Page is one tab. A failure of a method ends the test.
type Page struct {
	t   testing.TB
	ctx context.Context
}

// NewPage starts a browser, or skips the test if there is none. The test fails if a page throws an exception or
// violates its Content-Security-Policy.
func NewPage(t testing.TB) *Page {
	t.Helper()
	testsupport.SkipIfShort(t)
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed, so no page is tested")
	}
	allocator, closeAllocator := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))...)
	ctx, closeTab := chromedp.NewContext(allocator)
	messages, finished := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(finished)
		for message, err := range messages {
			if err == nil && (message.IsException() || message.Source == "security") {
				t.Errorf("the page reported: %v", message)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		closeAllocator()
		<-finished
	})
	p := &Page{t, ctx}
	p.Resize(1440, 900)
	return p
}

func runAction[Result any](p *Page, action chromedp.Action[Result]) Result {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, timeout)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	if err != nil {
		p.t.Fatal(err)
	}
	return result
}

// Evaluate returns the value of a JavaScript expression, in which each %s stands for one of arguments.
func Evaluate[Result any](p *Page, format string, arguments ...any) Result {
	p.t.Helper()
	literals := make([]any, len(arguments))
	for index, argument := range arguments {
		literals[index], _ = json.Marshal(argument) // a failure makes the expression invalid
	}
	return runAction(p, chromedp.Evaluate[Result](fmt.Sprintf(format, literals...), chromedp.EvalAwaitPromise))
}

// Resize sets the size of the viewport.
func (p *Page) Resize(width, height int64) { runAction(p, chromedp.EmulateViewport(width, height)) }

// Open returns the time from the navigation until every section of the page was painted.
func (p *Page) Open(url string) time.Duration {
	p.t.Helper()
	runAction(p, chromedp.Navigate(url))
	p.WaitUntil(`'loadMilliseconds' in document.body.dataset`)
	return time.Duration(Evaluate[int](p, `Number(document.body.dataset.loadMilliseconds)`)) * time.Millisecond
}

// WaitUntil polls an expression as for Evaluate.
func (p *Page) WaitUntil(format string, arguments ...any) {
	p.t.Helper()
	for deadline := time.Now().Add(timeout); !Evaluate[bool](p, "Boolean("+format+")", arguments...); time.Sleep(50 * time.Millisecond) {
		if p.t.Failed() || time.Now().After(deadline) {
			p.t.Fatalf("%s with %q is false; the page reads:\n%s", format, arguments, p.GetText("body"))
		}
	}
}

// WaitForText waits until the visible text of the first element that matches selector contains text.
func (p *Page) WaitForText(selector, text string) {
	p.t.Helper()
	p.WaitUntil(`document.querySelector(%s)?.checkVisibility() && document.querySelector(%[1]s).innerText.includes(%s)`, selector, text)
}

// GetText returns the visible text of the first element that matches selector.
func (p *Page) GetText(selector string) string {
	return Evaluate[string](p, `document.querySelector(%s).innerText`, selector)
}

// ExpectMarkupAsText waits until the element shows Markup, and checks that the page has parsed none of it.
func (p *Page) ExpectMarkupAsText(selector string) {
	p.t.Helper()
	p.WaitForText(selector, Markup)
	if Evaluate[bool](p, `'injected' in window || document.querySelector('img, b') !== null`) {
		p.t.Errorf("the page parsed the markup in %s", selector)
	}
}

// Click clicks the first element that matches selector.
func (p *Page) Click(selector string) { runAction(p, chromedp.Click(chromedp.CSS(selector))) }

// PressKeys sends keys to the element that has the focus.
func (p *Page) PressKeys(keys string) { runAction(p, chromedp.KeyEvent(keys)) }

// SaveScreenshot writes NAME.png into the directory $LUMEN_SCREENSHOTS, if that is set.
func (p *Page) SaveScreenshot(name string) {
	if directory := os.Getenv("LUMEN_SCREENSHOTS"); directory != "" {
		if err := os.WriteFile(filepath.Join(directory, name+".png"), runAction(p, chromedp.FullScreenshot(100)), 0o600); err != nil {
			p.t.Fatal(err)
		}
	}
}
