"""What the black-box checker and the reproductions share. It knows Loom only by its documents."""
