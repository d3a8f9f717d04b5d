// Go's runtime needs this function, which wine 8 lacks.
#include <windows.h>
#include <ntsecapi.h>

__declspec(dllexport) BOOL WINAPI ProcessPrng(PBYTE buffer, SIZE_T size) {
	return RtlGenRandom(buffer, (ULONG)size);
}
