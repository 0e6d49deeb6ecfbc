/* The Hadamard transform of one vector of 8 floats. Define `Floats` and `INLINE` first. */
INLINE Floats mix_lanes(Floats v) {
    v = (Floats){v[1], v[0], v[3], v[2], v[5], v[4], v[7], v[6]}
        + v * (Floats){1, -1, 1, -1, 1, -1, 1, -1};
    v = (Floats){v[2], v[3], v[0], v[1], v[6], v[7], v[4], v[5]}
        + v * (Floats){1, 1, -1, -1, 1, 1, -1, -1};
    return (Floats){v[4], v[5], v[6], v[7], v[0], v[1], v[2], v[3]}
        + v * (Floats){1, 1, 1, 1, -1, -1, -1, -1};
}
