// Command wording draws comments and messages from the product at random, so that a newcomer can be asked what each means.
//
//	go run ./lab/wording -seed 1 -places places.txt >questions.txt
//
// The reader gets questions.txt, which shows each text by itself, with no code and no file name. Whoever marks the
// answers gets places.txt, which gives the file and line of each. The same seed on the same commit gives the same draw.
//
// Folders may follow the flags. Without any, the draw is from internal and cmd/kestrel. Tests are always left out.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
)

func main() {
	seed := flag.Uint64("seed", 1, "the seed of the random draw")
	comments := flag.Int("comments", 30, "how many comments to draw")
	messages := flag.Int("messages", 10, "how many messages to draw")
	places := flag.String("places", "", "write the file name and line of each text that was drawn to this `file`")
	list := flag.String("list", "", "draw nothing, but print every text of this `kind` with its place: comment or message")
	flag.Parse()

	folders := flag.Args()
	if len(folders) == 0 {
		folders = []string{"internal", "cmd/kestrel"}
	}
	texts, err := findInFolders(folders)
	check(err)
	if *list != "" {
		for _, t := range ofKind(texts, kind(*list)) {
			fmt.Printf("%s: %s\n", t.place, t.words)
		}
		return
	}

	random := rand.New(rand.NewPCG(*seed, 0))
	drawn := append(draw(random, ofKind(texts, comment), *comments), draw(random, ofKind(texts, message), *messages)...)
	var key strings.Builder
	for i, t := range drawn {
		fmt.Printf("%d. A %s:\n%s\n\n", i+1, t.kind, t.words)
		fmt.Fprintf(&key, "%d. %s\n", i+1, t.place)
	}
	if *places != "" {
		check(os.WriteFile(*places, []byte(key.String()), 0o644))
	}
}

// draw picks n different texts at random, or all of them if there are fewer.
func draw(random *rand.Rand, texts []text, n int) (drawn []text) {
	for _, i := range random.Perm(len(texts))[:max(0, min(n, len(texts)))] {
		drawn = append(drawn, texts[i])
	}
	return drawn
}

func ofKind(texts []text, k kind) (found []text) {
	for _, t := range texts {
		if t.kind == k {
			found = append(found, t)
		}
	}
	return found
}

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "wording:", err)
		os.Exit(1)
	}
}
