# A chat ran any library that lay in the folder where Kestrel was started

**Fixed.**

**Found by** an outside test that followed up users' reports of other programs.

**How it showed.** `serve` was started in a folder that had a file named `libgcc_s.so.1`. The first chat loaded it as code, with the user's rights, and succeeded.

**Cause.** The pinned libraries have the RUNPATH `$ORIGIN:`, whose empty entry means the current folder, and the child inherited the user's. RUNPATH also comes after `LD_LIBRARY_PATH`, so another `libggml-base.so` there replaced ours.

**Fix.** The child starts in the libraries' own folder. Every command starts it through one function, so this covers `run`, `serve`, `doctor` and `publish`, and any empty or relative entry in a search path of the environment too.
It opens ggml-base, ggml, llama and each backend by full path, in that order. Windows also searches the program's folder, which may be Downloads, even after `SetDllDirectory`. `LOAD_WITH_ALTERED_SEARCH_PATH` puts the DLL's folder in its place.
`SetDefaultDllDirectories` was rejected, because it drops `PATH`, where CUDA's toolkit is found.

Every path that the child is sent must now be absolute. `filepath.Abs` is wrong for that: it goes by `$PWD` and cancels `..`, so `../model.gguf` in a folder that was entered by a symbolic link names another file. The test has that case.

**Cost.** A relative path in a driver's variable, such as `VK_DRIVER_FILES`, no longer means the user's folder. `GGML_BACKEND_PATH` is ignored. A folder `engine` beside the program is still trusted as the program is, since that is a release's layout. Windows was run only under wine, and macOS not at all.

**Test.** `TestNoLibraryComesFromTheCurrentFolderOrReplacesOurOwn`, and the script `engine-loads-code-from-the-current-folder`.
