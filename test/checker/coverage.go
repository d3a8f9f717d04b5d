//go:build linux

package main

import "github.com/kestrel-commons/kestrel/test/hostile"

// demandCoverage finds what a thorough storm should have tried and did not.
// Without it, a fault or an attack that had stopped working would pass for one that the swarm withstands.
func (v *verdict) demandCoverage(trustsDonors bool) {
	wanted := []string{
		"turns right, that had to fetch",
		"turns right, with nobody in reach",
		"turns right, with a model that keeps changing",
		"turns right, in a swarm with no donor",
		"turns right, on llama.cpp, that had to fetch",
		"turns right, on llama.cpp, with nobody in reach",
		"turns right, with a JSON schema",
		"turns right, with a call",
		"turns right, before the last node was upgraded",
		"turns refused, with nobody in reach",
		"turns stopped by their user",
		"counts of copies",
		"deletions by donors",
		"deletions by donors, of versions that get retired",
		"rates measured",
	}
	if trustsDonors {
		wanted = append(wanted, "deletions by donors, of versions that only donors have")
	}
	for _, kind := range []string{
		kill, leave, pause, starve, cut, deaf, mute, partition, lossy, oldDisk, emptyDisk, rottenDisk, fullRestart, fullDisk,
		rot, clock, restartAlone, suspend, throttle, ban, killEngine, upgrade, newKey, webLies,
		vanish, longOutage, quit, slowRepair, oldBackup,
	} {
		wanted = append(wanted, "faults: "+kind)
	}
	for _, name := range hostile.Attacks() {
		wanted = append(wanted, "hits of the attack: "+name)
	}
	for _, count := range wanted {
		if v.counts[count] == 0 {
			v.lacks("there were no %s", count)
		}
	}
}
