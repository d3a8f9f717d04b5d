// Package manual writes a program's help as one Markdown page, for docs/reference.
package manual

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
)

// Page describes root and every command below it. Most commands share the same settings,
// so a command only names those that it takes, and they are explained once, at the end.
func Page(root *cobra.Command) string {
	var index, sections strings.Builder
	shared := pflag.NewFlagSet("settings", pflag.ContinueOnError)
	for _, cmd := range commandsBelow(root) {
		path := cmd.CommandPath()
		fmt.Fprintf(&index, "| [`%s`](#%s) | %s |\n", path, strings.ReplaceAll(path, " ", "-"), cmd.Short)
		fmt.Fprintf(&sections, "\n## %s\n\n%s.\n\n%s", path, cmd.Short, block(help(cmd, shared)))
	}

	page := fmt.Sprintf("# The commands of `%s`\n\n<!-- Generated from the help texts by `make docs`. Edit those, and not this page. -->\n\n", root.Name())
	page += "| command | what it does |\n|---|---|\n" + index.String()
	if flags := root.PersistentFlags(); flags.HasAvailableFlags() {
		page += "\nEvery command takes these flags:\n\n" + block(flags.FlagUsages())
	}
	page += sections.String()
	if shared.HasAvailableFlags() {
		page += "\n## Settings\n\n" + settingsIntro + "\n\n" + block(shared.FlagUsages())
	}
	return page
}

const settingsIntro = "A setting is a flag that describes the machine. It is taken from the first of these that has it: the command line (`--max-upload 5Mbit`),\n" +
	"the environment (`KESTREL_MAX_UPLOAD=5Mbit`), and `config.toml` in the data folder (`max-upload = \"5Mbit\"`), which `kestrel config` edits.\n" +
	"Sizes are decimal unless they say otherwise (`GiB`), and a rate is in bytes (`2MB/s`) or bits (`16Mbit`)."

// commandsBelow lists the commands that are not hidden, each before its own subcommands.
func commandsBelow(parent *cobra.Command) (all []*cobra.Command) {
	for _, cmd := range parent.Commands() {
		if cmd.IsAvailableCommand() {
			all = append(append(all, cmd), commandsBelow(cmd)...)
		}
	}
	return all
}

// help returns one command's help, and adds the settings that the command takes to shared. A setting whose description or
// default differs from the one in shared is listed under the command instead.
func help(cmd *cobra.Command, shared *pflag.FlagSet) string {
	own := pflag.NewFlagSet(cmd.Name(), pflag.ContinueOnError)
	var names []string
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		known := shared.Lookup(flag.Name)
		differs := known != nil && (known.Usage != flag.Usage || known.DefValue != flag.DefValue)
		switch {
		case flag.Hidden:
			return
		case !settings.IsSetting(flag) || differs:
			own.AddFlag(flag)
			return
		case known == nil:
			shared.AddFlag(flag)
		}
		names = append(names, flag.Name)
	})

	parts := []string{cmd.UseLine()}
	add := func(heading, text string) {
		if text != "" {
			parts = append(parts, heading+strings.TrimRight(text, "\n"))
		}
	}
	add("", cmd.Long)
	add("Examples:\n", cmd.Example)
	add("Flags:\n", own.FlagUsages())
	add("Settings:\n", wrap(names))
	return strings.Join(parts, "\n\n")
}

// wrap lists words on indented lines of about a terminal's width.
func wrap(words []string) string {
	const width = 110
	var lines []string
	for _, word := range words {
		if len(lines) == 0 || len(lines[len(lines)-1])+len(word) > width {
			lines = append(lines, " ")
		}
		lines[len(lines)-1] += " " + word
	}
	return strings.Join(lines, "\n")
}

func block(text string) string { return "```text\n" + strings.TrimRight(text, "\n") + "\n```\n" }
