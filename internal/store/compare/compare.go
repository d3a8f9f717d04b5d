// Package compare records where package retain agrees with the rules that it is to replace.
package compare

import (
	"fmt"
	"os"
)

// File is where the record goes. Set it with -ldflags -X.
var File string

// Note records the two answers to one question.
func Note(question string, old, plan any, facts ...any) {
	if File == "" {
		return
	}
	line := fmt.Sprintf("same %s\n", question)
	if fmt.Sprint(old) != fmt.Sprint(plan) {
		line = fmt.Sprintf("DIFFERENT %s: old %v, plan %v, facts %+v\n", question, old, plan, facts)
	}
	if f, err := os.OpenFile(File, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666); err == nil {
		_, _ = f.WriteString(line)
		f.Close()
	}
}
