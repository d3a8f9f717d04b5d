// This stands in for another build of llama.cpp. It is linked to the pinned one, whose functions it has unless it replaces them.
#include <string.h>

#ifdef LONGER_PARAMS
struct params { char bytes[1000]; };
struct params llama_context_default_params(void) { return (struct params){{0}}; }
#endif

#ifdef NO_PAGING
void *llama_model_init_from_user(void) { return NULL; }
#endif

#ifdef OTHER_LOGITS
// Only a model whose weights come on demand gets them through this function.
void ggml_backend_tensor_set(void) {}
#endif
