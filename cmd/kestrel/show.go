package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/units"
)

type shownModel struct {
	inventory.Model
	Forecast chatter.Forecast `json:"forecast"`
}

func newShowCommand(env *environment) *cobra.Command {
	cmd := &cobra.Command{
		Use:               "show MODEL",
		Short:             "Describe a model, and estimate its downloads and speed on this machine",
		Example:           "  kestrel show synth",
		Args:              takes(1, 1),
		ValidArgsFunction: completeModel(env),
		RunE: func(cmd *cobra.Command, args []string) error {
			return lookAtChatter(cmd.Context(), env, func(c control.Chatter) error {
				var f chatter.Forecast
				_, err := tryName(cmd.Context(), env, c, args[0], func(model string) (err error) {
					f, err = c.Forecast(cmd.Context(), model)
					return err
				})
				if err != nil {
					return err
				}
				m := f.Model
				shown := shownModel{m, f}
				// The forecast's copy of the model is cleared, because the JSON has the model at
				// its top level.
				shown.Forecast.Model = inventory.Model{}
				return env.report(shown, func(w io.Writer) {
					fmt.Fprintf(w, "name\t%s\nversion\t%s\nengine\t%s\n", m.Name, strings.TrimSpace(m.Version+" "+m.Retired), m.Engine)
					if m.Description != "" {
						fmt.Fprintf(w, "description\t%s\n", m.Description)
					}
					fmt.Fprintf(w, "licence\t%s\n", cmp.Or(m.License, "not stated"))
					if m.Layers > 0 {
						fmt.Fprintf(w, "experts\t%d in each of %d layers\n", m.Experts, m.Layers)
					}
					fmt.Fprintf(w, "size\t%s in %d slices\n", units.Bytes(m.Bytes), m.Slices)
					fmt.Fprintf(w, "weights that every chat needs\t%s\n", units.Bytes(m.DenseBytes))
					fmt.Fprintf(w, "on this machine\t%s in %d slices\n", localShare(m), m.LocalSlices)
					printForecast(w, f)
					if m.URL != "" {
						fmt.Fprintf(w, "published at\t%s\n", m.URL)
					}
					fmt.Fprintf(w, "manifest\t%s\n", m.Manifest)
				})
			})
		},
	}
	env.node.declareChatter(cmd)
	env.declareJSON(cmd)
	return cmd
}
