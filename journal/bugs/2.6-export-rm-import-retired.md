# Exporting, removing and importing a retired model destroyed it

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** The steps in `export --help` ended with `unknown model`.

**Cause.** `rm` deleted the manifest, which nobody serves, and `import` took only the listed version.

**Fix.** `rm` keeps manifests. `import` takes `NAME@VERSION`, and for a bare name also tries each retired version whose header the file has.

**Test.** `TestARetiredModelCanBeRemovedAndImported`.
