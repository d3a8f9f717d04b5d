package web

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-commons/kestrel/internal/httpd/endpoint"
)

// A tab is a page in headless Chromium.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func serve(t *testing.T, key string, handler http.Handler) (url string) {
	server, err := endpoint.Listen("127.0.0.1:0", endpoint.Access{Key: key}, handler)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	return server.URL()
}

// browse opens url. An exception on the page fails the test, and so does any
// attempt to load something from elsewhere, which its content policy reports.
func browse(t *testing.T, url string) tab {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("chromium is not installed; make test installs it")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.NoSandbox, chromedp.WindowSize(1280, 800), chromedp.WSURLReadTimeout(time.Minute))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.WithoutCancel(t.Context()), options...)
	ctx, _ = chromedp.NewContext(ctx)
	console, heard := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(heard)
		for message, err := range console {
			if err == nil && (message.IsException() || strings.Contains(message.Text, "Content Security Policy")) {
				t.Errorf("the page says: %v", message)
			}
		}
	}()
	t.Cleanup(func() { stopBrowser(); <-heard })
	page := tab{t, ctx}
	page.do(chromedp.Navigate(url))
	return page
}

func (p tab) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

func (p tab) text(expression string) string {
	p.t.Helper()
	text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](expression, chromedp.EvalAwaitPromise))
	if err != nil {
		p.t.Fatal(err)
	}
	return text
}

// await waits until a property of the last element that selector finds contains want.
func (p tab) await(selector, property, want string) {
	p.t.Helper()
	expression := fmt.Sprintf("String([...document.querySelectorAll(%q)].at(-1)?.%s)", selector, property)
	for deadline := time.Now().Add(time.Minute); !strings.Contains(p.text(expression), want); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatalf("%s has %q, want %q; the page reads:\n%s", selector, p.text(expression), want, p.text("document.body.innerText"))
		}
	}
}

// awaitPainted waits until the map has a pixel of a colour, given as red,green,blue.
func (p tab) awaitPainted(colour string) {
	p.t.Helper()
	p.await("canvas", `getContext("2d").getImageData(0, 0, 2000, 200).data.join()`, ","+colour+",255,")
}
