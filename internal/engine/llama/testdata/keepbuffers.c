// When it is loaded with LD_PRELOAD, this library stops a program from destroying any Vulkan buffer.
//
// Mesa 22's software device binds every entry of a descriptor set, even those that a shader
// does not use and whose buffers are gone. It then crashes, with plain llama.cpp too.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>

typedef void *lookup(void *object, const char *name);

static lookup *device_lookup;

static void do_nothing(void) {}

static int is_destructor(const char *name) {
	return !strcmp(name, "vkDestroyBuffer") || !strcmp(name, "vkFreeMemory");
}

static void *look_up_in_device(void *device, const char *name) {
	return is_destructor(name) ? do_nothing : device_lookup(device, name);
}

void *vkGetInstanceProcAddr(void *instance, const char *name) {
	lookup *real = dlsym(dlopen("libvulkan.so.1", RTLD_NOW), "vkGetInstanceProcAddr");
	if (!strcmp(name, "vkGetDeviceProcAddr")) {
		device_lookup = real(instance, name);
		return look_up_in_device;
	}
	return is_destructor(name) ? do_nothing : real(instance, name);
}
