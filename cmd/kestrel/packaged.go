package main

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
)

// packagedServices lists the instances of the package's kestrel@.service that a machine has. Only root and the service's user
// can see their folders, but anybody can see which systemd has enabled or started.
func packagedServices(machine fs.FS) []string {
	places := []string{"var/lib/kestrel/%s", "etc/systemd/system/multi-user.target.wants/kestrel@%s.service", "run/systemd/units/invocation:kestrel@%s.service"}
	return slices.DeleteFunc([]string{"host", "tracker", "seed", "donate", "serve"}, func(instance string) bool {
		return !slices.ContainsFunc(places, func(place string) bool {
			_, err := fs.Lstat(machine, fmt.Sprintf(place, instance))
			return err == nil
		})
	})
}

// checkNoServiceMissed returns an error if a command that named no data folder has left a packaged service as it was.
func (env *environment) checkNoServiceMissed(command string) error {
	if env.cmd.Flags().Changed("data") {
		return nil
	}
	return missedServices(os.DirFS("/"), string(env.dir), command)
}

func missedServices(machine fs.FS, dir, command string) error {
	var commands []string
	for _, instance := range packagedServices(machine) {
		commands = append(commands, fmt.Sprintf("`sudo -u kestrel kestrel --data /var/lib/kestrel/%s %s`", instance, command))
	}
	if commands == nil {
		return nil
	}
	return fmt.Errorf("this has changed only the data folder %s, and not this machine's kestrel service; for that, run %s", dir, strings.Join(commands, " and "))
}
