"""The seed is dead. Six trusted donors in one network each have all of six small models. All are forced at one moment to keep a
fifth, which leaves room for every slice and 20% more.

Control: each donor is in a network of its own."""
from lib import CONTROL, Swarm, generate, histogram, main, need
from kits.shrinking import await_catalogue, donor, force, size


def scenario():
    swarm = Swarm(**{f"m{i}": generate(f"m{i}", 4, 8, i + 1, "--dense", "21kB") for i in range(6)}).start("--unpaced")
    donors = [donor(swarm, i, "--mirror", ip=None if CONTROL else f"127.9.1.{i + 1}") for i in range(6)]
    swarm.operator.do("enrol", "--everyone")
    need(lambda: all(len(d.slices()) == 6 * 33 for d in donors) and swarm.status()["at_rest"], 180, "six copies")
    await_catalogue(swarm, donors)
    names = donors[0].slices()
    swarm.seed.kill()

    seconds = force([(d, size(names) // 5) for d in donors])
    after = histogram(donors, names)
    return 0 in after, f"after {seconds:.0f} s, slices by copies: {after}"


main(scenario)
