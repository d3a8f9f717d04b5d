package progress

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestATerminalIsShownControlCharactersAndAPipeGetsThem(t *testing.T) {
	screen, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer screen.Close()
	unix.IoctlSetPointerInt(int(screen.Fd()), unix.TIOCSPTLCK, 0)
	number, _ := unix.IoctlGetUint32(int(screen.Fd()), unix.TIOCGPTN)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer terminal.Close()

	pieces := []string{"a\x1b]52;c;eA==\a", "\u009b2J\x9b\b\x7f", "rm\rls\té\r", "\nb\r\n."}
	var pipe strings.Builder
	line := NewLine(io.Discard)
	for _, piece := range pieces {
		line.Print(terminal, piece)
		line.Print(&pipe, piece)
	}
	// The terminal's driver puts a carriage return before each newline.
	const want = `a\x1b]52;c;eA==\a\u009b2J` + "\uFFFD" + `\b\x7frm\rls` + "\té\r\nb\r\n."
	if got, _ := bufio.NewReader(screen).ReadString('.'); got != want {
		t.Errorf("the terminal got %q, want %q", got, want)
	}
	if pipe.String() != strings.Join(pieces, "") {
		t.Errorf("the pipe got %q", pipe.String())
	}
}
