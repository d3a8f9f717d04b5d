package sample

import "github.com/kestrel-commons/kestrel/internal/engine"

// replyTokens is the length of each sample reply. It is small because each token of a reply takes a
// pass through the model, while a whole prompt takes only one.
const replyTokens = 60

// Requests returns the sample chats. They differ in topic and language as much as possible, because
// different topics use different experts. With their replies they come to about a thousand tokens.
func Requests() []engine.Request {
	prompts := []string{
		`I have just moved to a flat with a small balcony that faces north, and I would like to grow something that I can eat.
I am away for work two or three nights a week, and I have never kept a plant alive for more than a month. What should I start with,
what do I need to buy, and how can I keep it watered while I am gone? Please keep it cheap.`,

		`This Python function should return the ten most common words in a file, but it is very slow on large inputs. Why, and how would you fix it?

def top_words(path):
    words = open(path).read().lower().split()
    counts = [(words.count(w), w) for w in set(words)]
    counts.sort(reverse=True)
    return [w for _, w in counts[:10]]

It must also work when the file does not fit in memory. Show the code, and a test.`,

		`A tank holds 1,200 litres. One pipe fills it in 8 hours, a second fills it in 12 hours, and a leak empties it in 24 hours.
The tank is a quarter full at 9:00, when both pipes are opened. At 11:00 the second pipe is closed. At what time is the tank full?
Explain each step, write the general formula for the volume V(t), and then check your answer by another method.`,

		`Write the opening of a short story. An old ferry pilot is making her last crossing before the new bridge opens, and finds a boy hiding
under a bench with a violin that is clearly not his. It is November, and there is fog on the river. Tell it in the first person, mostly
through what the two of them say to each other, and let it be a little funny as well as sad.`,

		`Summarise in three points for a busy manager, and then draft a polite reply: "Further to our call, we regret that the March shipment
will be delayed by five weeks, owing to new customs rules and a shortage of parts. Under clause 7 of the contract we can offer a discount of 4%,
or partial delivery by air at your expense. Please confirm by Friday which you prefer."`,

		`请用简单的语言解释一下，为什么疫苗能够预防疾病，以及免疫系统是怎样记住病毒的。
Después, resume la explicación en español para un niño de diez años, con un ejemplo de la vida diaria.
Zum Schluss nenne bitte auf Deutsch zwei wichtige Entdeckungen aus der Geschichte der Medizin, und sage, wer sie wann gemacht hat.
Enfin, traduis ta première phrase en français.`,
	}
	requests := make([]engine.Request, len(prompts))
	for i, prompt := range prompts {
		requests[i] = engine.Request{Messages: []engine.Message{{Role: "user", Content: prompt}}, MaxTokens: replyTokens}
	}
	return requests
}
