# Terms that could fold
