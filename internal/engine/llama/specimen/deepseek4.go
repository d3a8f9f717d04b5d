package specimen

import "fmt"

const (
	// lightRatio and heavyRatio say how much a DeepSeek4 layer compresses old tokens. Layers
	// alternate between no compression and these two.
	lightRatio = 4
	heavyRatio = 128

	indexerHeads = 2
	indexerWidth = 128
	outputGroups = 2
	outputRank   = 64
)

// deepSeek4 adds the metadata and tensors of a DeepSeek4 model, apart from its input and output.
func (b *builder) deepSeek4() {
	ratios := make([]int32, b.Layers)
	for layer := range ratios {
		ratios[layer] = []int32{0, lightRatio, heavyRatio}[layer%3]
	}
	b.put(b.Arch+".attention.compress_ratios", ratios)
	b.put(b.Arch+".attention.compress_rope_freq_base", float32(160000))
	b.put(b.Arch+".expert_weights_scale", float32(1))
	b.put(b.Arch+".expert_weights_norm", true)
	b.put(b.Arch+".swiglu_clamp_exp", float32(10))
	b.put(b.Arch+".hyper_connection.epsilon", float32(1e-6))
	b.count("hyper_connection.count", streams)
	b.count("hyper_connection.sinkhorn_iterations", 2)
	b.count("hash_layer_count", 0)
	b.count("expert_shared_count", 1)
	// Gating function 4 is the square root of softplus.
	b.count("expert_gating_func", 4)
	b.count("rope.dimension_count", ropeWidth)
	b.count("attention.head_count_kv", 1)
	b.count("attention.key_length", latentRank)
	b.count("attention.value_length", latentRank)
	b.count("attention.q_lora_rank", queryRank)
	b.count("attention.sliding_window", 64)
	b.count("attention.output_group_count", outputGroups)
	b.count("attention.output_lora_rank", outputRank)
	b.count("attention.indexer.head_count", indexerHeads)
	b.count("attention.indexer.key_length", indexerWidth)
	b.count("attention.indexer.top_k", 8)

	b.streamWeights("output_hc", streams, 1)
	for layer, ratio := range ratios {
		b.prefix = fmt.Sprintf("blk.%d.", layer)
		b.streamWeights("hc_attn", streams*(streams+2), 3)
		b.streamWeights("hc_ffn", streams*(streams+2), 3)
		b.compressedAttention(int64(ratio))
		b.plain("ffn_norm.weight", b.Width)
		b.plain("ffn_gate_inp.weight", b.Width, b.Experts)
		b.plain("exp_probs_b.bias", b.Experts)
		b.gated("_exps", b.Experts)
		b.gated("_shexp")
	}
}

func (b *builder) streamWeights(name string, outputs, scales int64) {
	b.plain(name+"_fn.weight", streams*b.Width, outputs)
	b.plain(name+"_base.weight", outputs)
	b.plain(name+"_scale.weight", scales)
}

func (b *builder) compressedAttention(ratio int64) {
	b.plain("attn_norm.weight", b.Width)
	b.plain("attn_sinks.weight", b.heads())
	b.plain("attn_q_a_norm.weight", queryRank)
	b.plain("attn_kv_a_norm.weight", latentRank)
	b.matrix("attn_q_a", b.Width, queryRank)
	b.matrix("attn_q_b", queryRank, b.heads()*latentRank)
	b.matrix("attn_kv", b.Width, latentRank)
	b.matrix("attn_output_a", b.heads()*latentRank/outputGroups, outputRank, outputGroups)
	b.matrix("attn_output_b", outputRank*outputGroups, b.Width)
	if ratio > 0 {
		b.compressor("attn_compressor", latentRank, ratio)
	}
	if ratio == lightRatio {
		b.matrix("indexer.proj", b.Width, indexerHeads)
		b.matrix("indexer.attn_q_b", queryRank, indexerHeads*indexerWidth)
		b.compressor("indexer_compressor", indexerWidth, ratio)
	}
}

func (b *builder) compressor(name string, width, ratio int64) {
	b.plain(name+"_norm.weight", width)
	if ratio == lightRatio {
		// A lightly compressing layer needs twice the width, because its groups of tokens overlap.
		width *= 2
	}
	b.matrix(name+"_kv", b.Width, width)
	b.matrix(name+"_gate", b.Width, width)
	b.plain(name+"_ape.weight", width, ratio)
}
