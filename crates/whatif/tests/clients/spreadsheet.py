"""What LibreOffice Calc makes of a CSV file."""

import subprocess
from pathlib import Path
from tempfile import TemporaryDirectory
from xml.etree import ElementTree

# As its dialog proposes: commas, semicolons and tabs all part fields, which are quoted by ". The text is UTF-8.
IMPORT = "CSV:44/59/9,34,76"
OFFICE = "{urn:oasis:names:tc:opendocument:xmlns:office:1.0}"


def opened_in_a_spreadsheet(content):
    """The rows, in which a cell is a text, a float or None."""
    with TemporaryDirectory() as folder:
        Path(folder, "sheet.csv").write_bytes(content)
        office = ["soffice", f"-env:UserInstallation=file://{folder}/profile", "--headless", f"--infilter={IMPORT}"]
        subprocess.run([*office, "--convert-to", "fods", "sheet.csv"], cwd=folder, check=True, capture_output=True)
        sheet = ElementTree.parse(Path(folder, "sheet.fods"))
    return [[value_of(cell) for cell in row] for row in sheet.findall(".//{*}table-row")]


def value_of(cell):
    if number := cell.get(f"{OFFICE}value"):
        return float(number)
    for tab in cell.findall(".//{*}tab"):
        tab.text = "\t"
    return "\n".join("".join(line.itertext()) for line in cell) or None
