package chain_test

import "math/rand/v2"

// chooseElement returns the zero value if values is empty.
func chooseElement[T any](random *rand.Rand, values []T) (chosen T) {
	if len(values) > 0 {
		chosen = values[random.IntN(len(values))]
	}
	return chosen
}
