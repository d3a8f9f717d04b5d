// Command screenshot takes the picture of the volunteer's page that the README shows. It needs Chromium.
// Start `kestrel demo --json`, and give this command the address of the demo's API without its /v1:
//
//	go run ./lab/screenshot http://127.0.0.1:PORT docs/images/volunteer.png
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/chromedp/chromedp"
)

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "usage: screenshot URL FILE.png")
		os.Exit(2)
	}
	picture, err := chatAndCapture(os.Args[1])
	if err == nil {
		err = os.WriteFile(os.Args[2], picture, 0o644)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "screenshot:", err)
		os.Exit(1)
	}
}

// chatAndCapture holds two short conversations on the page at url, and returns a picture of the second as a PNG.
func chatAndCapture(url string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox)...)
	defer stopBrowser()
	ctx, _ = chromedp.NewContext(ctx)

	steps := []chromedp.Action[chromedp.Void]{chromedp.EmulateViewport(1440, 900), chromedp.Navigate(url), chromedp.Click("#theme")}
	steps = append(steps, ask("What do kestrels eat?")...)
	steps = append(steps, chromedp.Click("#new"))
	steps = append(steps, ask("Why do kestrels hover?")...)
	steps = append(steps, ask("How do they keep their heads so still?")...)
	if err := chromedp.Do(ctx, steps...); err != nil {
		return nil, err
	}
	return chromedp.Run(ctx, chromedp.CaptureScreenshot())
}

// ask returns the steps that send one message, and leave time for its reply and for the map to catch up.
func ask(prompt string) []chromedp.Action[chromedp.Void] {
	return []chromedp.Action[chromedp.Void]{
		chromedp.WaitEnabled("#send"), chromedp.SendKeys("#prompt", prompt), chromedp.Click("#send"), chromedp.Sleep(5 * time.Second),
	}
}
